"""As much of PostgreSQL's protocol as the recorder needs, so that it runs on a bare Python."""

import asyncio
import base64
import functools
import hashlib
import hmac
import secrets
import ssl
import struct
from urllib.parse import unquote, urlsplit

from history.record import Rows

_SSL_REQUEST = struct.pack("!ii", 8, 80877103)
_VERSION_3 = 196608
_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # As libpq's sslmode=require.
_TLS.check_hostname = False
_TLS.verify_mode = ssl.CERT_NONE
_salted = functools.cache(hashlib.pbkdf2_hmac)


class ServerError(Exception):
    """Its text is the SQLSTATE and the message."""


FAILURES = (ServerError, OSError, EOFError)


class Connection:
    """After any of FAILURES, only close() may be called."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    @staticmethod
    async def open(url: str, settings: dict[str, str]) -> "Connection":
        parts = urlsplit(url)
        connection = Connection(*await asyncio.open_connection(parts.hostname, parts.port))
        start = {"user": parts.username or "", "database": parts.path[1:], **settings}
        try:
            await connection._log_in(start, unquote(parts.password or ""))
        except BaseException:
            connection.close()
            raise
        return connection

    async def query(self, sql: str) -> Rows:
        self._send(b"Q", sql.encode() + b"\0")
        return await self._rows_until_ready()

    def is_lost(self) -> bool:
        return self._writer.is_closing() or self._reader.at_eof()

    def close(self) -> None:
        self._writer.transport.abort()

    async def _log_in(self, start: dict[str, str], password: str) -> None:
        self._writer.write(_SSL_REQUEST)
        if await self._reader.readexactly(1) != b"S":
            raise ServerError("08004 the server has no TLS")
        await self._writer.start_tls(_TLS)
        pairs = "".join(f"{name}\0{value}\0" for name, value in start.items())
        self._send(b"", struct.pack("!i", _VERSION_3) + pairs.encode() + b"\0")
        await self._receive()
        await self._prove(password)
        await self._rows_until_ready()

    async def _prove(self, password: str) -> None:
        """SCRAM-SHA-256, from RFC 5802."""
        first = b"n=,r=" + secrets.token_hex(12).encode()
        self._send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first)
        challenge = (await self._receive())[1][4:]
        nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
        salted = _salted("sha256", password.encode(), base64.b64decode(salt), int(rounds))
        key = hmac.digest(salted, b"Client Key", "sha256")
        final = b"c=biws,r=" + nonce
        exchange = b",".join([first, challenge, final])
        signature = hmac.digest(hashlib.sha256(key).digest(), exchange, "sha256")
        proof = bytes(a ^ b for a, b in zip(key, signature, strict=True))
        self._send(b"p", final + b",p=" + base64.b64encode(proof))

    async def _rows_until_ready(self) -> Rows:
        rows = []
        while (message := await self._receive())[0] != b"Z":
            if message[0] == b"D":
                rows.append(_cells(message[1]))
        return rows

    def _send(self, kind: bytes, body: bytes) -> None:
        self._writer.write(kind + struct.pack("!i", len(body) + 4) + body)

    async def _receive(self) -> tuple[bytes, bytes]:
        kind, length = struct.unpack("!ci", await self._reader.readexactly(5))
        body = await self._reader.readexactly(length - 4)
        if kind == b"E":
            fields = {part[:1]: part[1:] for part in body.decode().split("\0")}
            raise ServerError(f"{fields['C']} {fields['M']}")
        return kind, body


def _cells(row: bytes) -> list[str | None]:
    cells: list[str | None] = []
    at = 2
    while at < len(row):
        (length,) = struct.unpack_from("!i", row, at)
        at += 4 + max(length, 0)
        cells.append(None if length < 0 else row[at - length : at].decode())
    return cells
