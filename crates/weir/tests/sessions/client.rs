//! A client that sends exactly the messages it is told to, and writes down what comes back.

use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use weir_harness::PATIENCE;

pub type Frame = Vec<u8>;

pub fn frame(tag: u8, parts: &[&[u8]]) -> Frame {
    let body = parts.concat();
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}

pub fn query(text: &str) -> Frame {
    frame(b'Q', &[text.as_bytes(), b"\0"])
}

pub fn parse(name: &str, text: &str) -> Frame {
    frame(b'P', &[name.as_bytes(), b"\0", text.as_bytes(), b"\0\0\0"])
}

/// Binds parameters in text, and asks for results in `format`.
pub fn bind(portal: &str, statement: &str, params: &[&str], format: u8) -> Frame {
    let value = |param: &&str| [&(param.len() as u32).to_be_bytes(), param.as_bytes()].concat();
    let values: Vec<u8> = params.iter().flat_map(value).collect();
    let names = format!("{portal}\0{statement}\0");
    frame(b'B', &[names.as_bytes(), &[0, 0, 0, params.len() as u8], &values, &[0, 1, 0, format]])
}

pub fn describe(kind: u8, name: &str) -> Frame {
    frame(b'D', &[&[kind], name.as_bytes(), b"\0"])
}

pub fn execute(portal: &str, max_rows: u32) -> Frame {
    frame(b'E', &[portal.as_bytes(), b"\0", &max_rows.to_be_bytes()])
}

pub fn sync() -> Frame {
    frame(b'S', &[])
}

pub fn flush() -> Frame {
    frame(b'H', &[])
}

/// Bind and Execute.
pub fn call(statement: &str, params: &[&str]) -> Frame {
    [bind("", statement, params, 0), execute("", 0)].concat()
}

/// Parse, Bind and Execute.
pub fn run(text: &str) -> Frame {
    [parse("", text), call("", &[])].concat()
}

/// A startup packet.
pub fn startup(version: u32, parameters: &str) -> Frame {
    frame(0, &[&version.to_be_bytes(), parameters.as_bytes()]).split_off(1)
}

pub struct Client {
    socket: BufReader<TcpStream>,
    /// What a cancel request must quote.
    pub key: Vec<u8>,
}

impl Client {
    pub fn open(address: SocketAddr) -> Client {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_nodelay(true).unwrap();
        Client { socket: BufReader::new(socket), key: Vec::new() }
    }

    pub fn connect(address: SocketAddr) -> Client {
        Client::connect_as(address, "weir")
    }

    pub fn connect_as(address: SocketAddr, user: &str) -> Client {
        let mut client = Client::open(address);
        let greeting = client.exchange(&[startup(3 << 16, &format!("user\0{user}\0\0"))], 1);
        assert!(greeting.ends_with("ready I"), "{greeting}");
        client
    }

    pub fn send(&mut self, frames: &[Frame]) {
        self.socket.get_mut().write_all(&frames.concat()).unwrap();
    }

    /// What comes back, up to the `readies`-th ReadyForQuery or the end of the connection.
    pub fn receive(&mut self, readies: usize) -> String {
        self.receive_until(b"Z", readies)
    }

    /// Sends one statement and a Flush, which leaves its batch open, and waits for its reply.
    pub fn step(&mut self, statement: Frame) -> String {
        self.send(&[statement, flush()]);
        self.receive_one()
    }

    /// What comes back, up to the end of one statement's reply.
    pub fn receive_one(&mut self) -> String {
        self.receive_until(b"CE", 1)
    }

    /// The tags of the messages that have come, and have yet to be received.
    pub fn pending(&mut self) -> Vec<u8> {
        let (socket, mut more) = (self.socket.get_ref(), vec![0; 1 << 16]);
        socket.set_nonblocking(true).unwrap();
        let peeked = socket.peek(&mut more).ok();
        assert_ne!(peeked, Some(0), "the connection has been closed");
        let length = peeked.unwrap_or(0);
        socket.set_nonblocking(false).unwrap();
        let (bytes, mut at, mut tags) =
            ([self.socket.buffer(), &more[..length]].concat(), 0, vec![]);
        while let Some(header) = bytes.get(at..at + 5) {
            tags.push(header[0]);
            at += 1 + u32::from_be_bytes(header[1..].try_into().unwrap()) as usize;
        }
        tags
    }

    /// Sends a query that has a `COPY ... FROM STDIN`, and waits to be asked for the rows.
    pub fn begin_copy(&mut self, text: &str) {
        self.send(&[query(text)]);
        self.receive_until(b"G", 1);
    }

    pub fn end_copy(&mut self, lines: &str) -> String {
        self.exchange(&[frame(b'd', &[lines.as_bytes()]), frame(b'c', &[])], 1)
    }

    /// What comes back, up to the `readies`-th message with one of these tags.
    pub fn receive_until(&mut self, tags: &[u8], mut readies: usize) -> String {
        let mut lines = Vec::new();
        while readies > 0 {
            let mut header = [0; 5];
            if let Err(error) = self.socket.read_exact(&mut header) {
                assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "stuck after {lines:?}");
                lines.push("closed".to_owned());
                break;
            }
            let mut body =
                vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
            self.socket.read_exact(&mut body).unwrap();
            readies -= usize::from(tags.contains(&header[0]));
            if header[0] == b'K' {
                self.key.clone_from(&body);
            }
            // Whether a failing query is described first depends on when it is found to fail.
            lines.pop_if(|last: &mut String| header[0] == b'E' && last.starts_with("columns"));
            lines.push(summary(header[0], &body));
        }
        lines.join("; ")
    }

    pub fn exchange(&mut self, frames: &[Frame], readies: usize) -> String {
        self.send(frames);
        self.receive(readies)
    }

    /// The packet that asks for its statement to be cancelled.
    pub fn cancel_request(&self) -> Frame {
        [&16u32.to_be_bytes(), &80877102u32.to_be_bytes(), &self.key[..]].concat()
    }

    /// Stops sending, and waits for the server to do the same. Gives what that still said.
    pub fn hang_up(mut self) -> String {
        // The server may have hung up first.
        let _ = self.socket.get_ref().shutdown(std::net::Shutdown::Write);
        self.receive(usize::MAX)
    }

    /// Runs a simple query, leaving out the description of its columns.
    pub fn ask(&mut self, text: &str) -> String {
        let reply = self.exchange(&[query(text)], 1);
        reply.split("; ").filter(|line| !line.starts_with("columns")).collect::<Vec<_>>().join("; ")
    }

    /// Runs a simple query that must succeed.
    pub fn must(&mut self, text: &str) {
        let reply = self.ask(text);
        assert!(!reply.contains("ERROR"), "{text}: {reply}");
    }
}

/// All of a message that a program could depend on.
fn summary(tag: u8, body: &[u8]) -> String {
    let text = |bytes: &[u8]| bytes.strip_suffix(b"\0").unwrap_or(bytes).escape_ascii().to_string();
    let field = |code| text(&body.split(|&byte| byte == 0).find(|f| f[0] == code).unwrap()[1..]);
    let mut rest = body.get(2..).unwrap_or_default();
    let mut items = Vec::new();
    match tag {
        b'E' | b'N' => return format!("{} {}", field(b'S'), field(b'C')),
        b'C' => return text(body),
        b'Z' => return format!("ready {}", text(body)),
        b'A' => return format!("notified {}", text(&body[4..]).replacen("\\x00", ": ", 1)),
        b'K' => return "key".to_owned(),
        b'D' => {
            while let Some(length) = rest.split_off(..4) {
                let length = usize::try_from(i32::from_be_bytes(length.try_into().unwrap()));
                let value = length.map(|length| rest.split_off(..length).unwrap().escape_ascii());
                items.push(value.map_or("NULL".to_owned(), |value| value.to_string()));
            }
        }
        b'T' => {
            while let Some(end) = rest.iter().position(|&byte| byte == 0) {
                let (name, column) = rest.split_off(..end + 19).unwrap().split_at(end + 1);
                items.push(format!("{} {:?}", text(name), &column[6..]));
            }
            return format!("columns {}", items.join(", "));
        }
        _ => return format!("{} {}", tag as char, text(body)).trim_end().to_owned(),
    }
    format!("({})", items.join(", "))
}
