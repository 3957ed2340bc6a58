//! A runtime for each core, among which SQL connections are dealt, to compare with one shared runtime.

use std::io;
use std::net::{TcpListener, TcpStream};

use tokio::sync::{Mutex, mpsc};
use weir_net::{Listener, Socket};
use weir_worker::{STACK_BYTES, Worker};

struct Dealt(Mutex<mpsc::Receiver<TcpStream>>);

impl Listener for Dealt {
    fn accept<'a: 'b, 'b>(
        &'a self,
    ) -> std::pin::Pin<Box<dyn Future<Output = io::Result<Box<dyn Socket>>> + Send + 'b>> {
        Box::pin(async {
            let socket = self.0.lock().await.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
            socket.set_nodelay(true)?;
            socket.set_nonblocking(true)?;
            Ok(Box::new(tokio::net::TcpStream::from_std(socket)?) as Box<dyn Socket>)
        })
    }
}

pub fn serve(listener: TcpListener, worker: &Worker, max_connections: usize) -> io::Result<()> {
    let mut hands = Vec::new();
    for _ in 0..worker.threads() {
        let (hand, dealt) = mpsc::channel(1024);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve =
            weir_postgres::serve(Box::new(Dealt(dealt.into())), worker.clone(), max_connections);
        std::thread::Builder::new()
            .stack_size(STACK_BYTES)
            .spawn(move || runtime.block_on(serve))?;
        hands.push(hand);
    }
    std::thread::spawn(move || {
        for (socket, hand) in listener.incoming().flatten().zip(hands.iter().cycle()) {
            let _ = hand.blocking_send(socket);
        }
    });
    Ok(())
}
