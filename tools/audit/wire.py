"""The protocol's messages, one by one, for what psycopg never sends."""
import os, select, struct

import psycopg


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


SYNC, FLUSH, COPY_DONE = message(b"S"), message(b"H"), message(b"c")


def query(text):
    return message(b"Q", f"{text}\0".encode())


def parse(text, statement=""):
    return message(b"P", f"{statement}\0{text}\0\0\0".encode())


def bind(statement="", portal=""):
    return message(b"B", f"{portal}\0{statement}\0".encode() + bytes(6))


def execute(portal="", rows=0):
    return message(b"E", f"{portal}\0".encode() + struct.pack("!i", rows))


def run(text):
    return parse(text) + bind() + execute()


def receive(socket, length):
    data = b""
    while len(data) < length:
        select.select([socket], [], [])
        if not (more := os.read(socket, length - len(data))):
            raise ConnectionError("the worker closed the connection")
        data += more
    return data


def ask(connection, *messages, until=b"Z"):
    """Borrows psycopg's socket. Gives the replies as (tag, body), or raises the first error as psycopg would."""
    replies, socket = [], connection.fileno()
    try:
        os.write(socket, b"".join(messages))
        while not replies or replies[-1][0] not in until:
            tag, length = struct.unpack("!ci", receive(socket, 5))
            replies.append((tag, receive(socket, length - 4)))
    except OSError as error:
        raise psycopg.OperationalError(str(error)) from None
    for tag, body in replies:
        if tag == b"E":
            fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
            raise psycopg.errors.lookup(fields[b"C"])(fields[b"M"])
    return replies


def numbers(replies):
    """The rows of a query of one integer."""
    return [int(body[6:]) for tag, body in replies if tag == b"D"]


def copied(replies):
    return b"".join(body for tag, body in replies if tag == b"d")
