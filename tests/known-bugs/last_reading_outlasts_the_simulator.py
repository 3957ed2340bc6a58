"""Seed 100903 of the simulator does not end its last reading of all rounds in 90 s. A change to the code can shift the seed."""
import subprocess, sys
from pathlib import Path

simulate = Path(sys.argv[1]).with_name("simulate")
done = subprocess.run([simulate, "100903", "--log", "off"], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
if "waiting until all is read again" in done.stdout:
    print("DEFECT: seed 100903 was still being read after 90 s")
    sys.exit(1)
print("ok" if done.returncode == 0 else done.stdout[-500:])
sys.exit(0 if done.returncode == 0 else 2)
