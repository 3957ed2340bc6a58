"""In seed 130997 of the simulator, a block with no rival gets 40001 just after an outage. A change to the code can shift the seed."""
import subprocess, sys
from pathlib import Path

simulate = Path(sys.argv[1]).with_name("simulate")
done = subprocess.run([simulate, "130997", "--log", "off"], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
if "for a transaction with no rival" in done.stdout:
    print("DEFECT: in seed 130997 a block with no rival got 40001")
    sys.exit(1)
print("ok" if done.returncode == 0 else done.stdout[-500:])
sys.exit(0 if done.returncode == 0 else 2)
