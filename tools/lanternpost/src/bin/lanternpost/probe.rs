//! `probe`: the round trip of the network alone, to set beside a database's at the same message rate.
//!
//! It runs on several machines at once. Each echoes what it is sent, and sends single messages to
//! random peers in open loop. A round trip is timed from when its message was due.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lanternpost::Latencies;
use parking_lot::Mutex;
use weir_harness::wait_for;

use crate::run::sleep_until;

/// How long an echo is waited for, and how long peers are given to finish.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Probe {
    /// Where to echo.
    #[arg(long)]
    listen: String,
    /// Where the other machines echo.
    #[arg(long, value_delimiter = ',', required = true)]
    peers: Vec<String>,
    /// Messages per second from this machine. It sends about as many echoes.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The size of each.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(8..))]
    bytes: u16,
    /// For how long.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// When to start, in seconds since 1970.
    #[arg(long)]
    start_at: u64,
}

impl Probe {
    pub fn run(self) -> Result<()> {
        let listener = TcpListener::bind(&self.listen).context("cannot listen")?;
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                thread::spawn(move || echo(&socket));
            }
        });
        let connect = |peer: &String| {
            let socket = wait_for(peer, || Ok(TcpStream::connect(peer)?))?;
            socket.set_nodelay(true)?;
            socket.set_write_timeout(Some(PATIENCE))?;
            Ok(socket)
        };
        let sockets = self.peers.iter().map(connect).collect::<Result<Vec<_>>>()?;
        sleep_until(self.start_at).context("too late: raise --start-at")?;

        let (start, latencies) = (Instant::now(), Mutex::new(Latencies::default()));
        let sent = thread::scope(|scope| {
            for socket in &sockets {
                scope.spawn(|| self.time_echoes(socket, start, &latencies));
            }
            let sent = self.send(&sockets, start);
            thread::sleep(PATIENCE);
            sockets.iter().for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
            sent
        });
        let latencies = latencies.into_inner();
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| latencies.quantile_ms(share));
        let (rate, unanswered) = (self.rate, sent - latencies.count());
        println!(
            "{rate}/s: p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2} ms; {unanswered} unanswered"
        );
        Ok(())
    }

    /// Sends what it can in its time, and says how many were due. Each begins with when that was.
    fn send(&self, sockets: &[TcpStream], start: Instant) -> u64 {
        let count = u64::from(self.rate) * u64::from(self.seconds);
        let mut message = vec![0; self.bytes.into()];
        for nth in 0..count {
            let due_us = nth * 1_000_000 / u64::from(self.rate);
            thread::sleep(Duration::from_micros(due_us).saturating_sub(start.elapsed()));
            message[..8].copy_from_slice(&due_us.to_le_bytes());
            // What a peer that has finished no longer takes counts as unanswered.
            let _ = (&sockets[rand::random_range(0..sockets.len())]).write_all(&message);
            if start.elapsed() > Duration::from_secs(self.seconds.into()) + PATIENCE {
                break;
            }
        }
        count
    }

    fn time_echoes(&self, mut socket: &TcpStream, start: Instant, latencies: &Mutex<Latencies>) {
        let mut message = vec![0; self.bytes.into()];
        while socket.read_exact(&mut message).is_ok() {
            let due_us = u64::from_le_bytes(*message.first_chunk().expect("it has eight bytes"));
            latencies.lock().record(start.elapsed().saturating_sub(Duration::from_micros(due_us)));
        }
    }
}

fn echo(mut socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    while let read @ 1.. = socket.read(&mut buffer)? {
        socket.write_all(&buffer[..read])?;
    }
    Ok(())
}
