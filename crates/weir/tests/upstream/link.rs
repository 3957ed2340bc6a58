//! An address that passes connections on to a server, as a proxy or a name in DNS does.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub struct Link {
    pub address: SocketAddr,
    target: Arc<Mutex<SocketAddr>>,
}

impl Link {
    /// What comes back from `target` is late by `delay`.
    pub fn new(target: SocketAddr, delay: Duration) -> Link {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let link =
            Link { address: listener.local_addr().unwrap(), target: Arc::new(target.into()) };
        let target = link.target.clone();
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                // Once the test is over, its port may be another's.
                if Arc::strong_count(&target) == 1 {
                    return;
                }
                let Ok(far) = TcpStream::connect(*target.lock().unwrap()) else { continue };
                pass(&near, &far, Duration::ZERO);
                pass(&far, &near, delay);
            }
        });
        link
    }

    /// Connections that are open stay where they are.
    pub fn point_at(&self, target: SocketAddr) {
        *self.target.lock().unwrap() = target;
    }
}

fn pass(from: &TcpStream, to: &TcpStream, delay: Duration) {
    let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
    to.set_nodelay(true).unwrap();
    std::thread::spawn(move || {
        let mut bytes = vec![0; 64 << 10];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            std::thread::sleep(delay);
            if to.write_all(&bytes[..length]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}
