"""Finds the process at the other end of a loopback connection. Linux only.

psutil reads the whole of /proc/net/tcp for this. On a busy machine that outlasts etcd's handshake
timeout, and the retries lengthen the table further.
"""

import os
import socket
import struct
from contextlib import suppress
from pathlib import Path

import psutil

# From sock_diag(7) and netlink(7).
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_BITS = 0xFFFFFFFF
HEADER = struct.Struct("=IHHII")
INODE_OFFSET = HEADER.size + 68


def find_peer_inode(connection: socket.socket) -> int:
    """Return the inode of the socket that connection is connected to, or 0 if that is closed."""
    (peer_host, peer_port), (host, port) = connection.getpeername(), connection.getsockname()
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS)
        + struct.pack("!HH16s16s", peer_port, port, *map(socket.inet_aton, (peer_host, host)))
        + struct.pack("=III", 0, ALL_BITS, ALL_BITS)
    )
    header = HEADER.pack(HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    is_found = HEADER.unpack_from(reply)[1] == SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("=I", reply, INODE_OFFSET)[0]) if is_found else 0


def has_socket(pid: int, inode: int) -> bool:
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if path.stat().st_ino == inode and path.is_socket():
                    return True
    return False


class ConnectionOwners:
    """Looks among the descendants of this process's parent."""

    def __init__(self) -> None:
        self._command_lines: dict[int, str] = {}

    def find_link_name(self, markers: dict[str, str], connection: socket.socket) -> str | None:
        """Return the link whose marker is in the command line of the connecting process."""
        if len(markers) == 1:
            return next(iter(markers))
        if not (inode := find_peer_inode(connection)):
            return None
        if link_name := self._find_owner(markers, inode):
            return link_name
        self._command_lines.clear()
        for process in psutil.Process(os.getppid()).children(recursive=True):
            with suppress(psutil.Error):
                self._command_lines[process.pid] = " ".join(process.cmdline())
        return self._find_owner(markers, inode)

    def _find_owner(self, markers: dict[str, str], inode: int) -> str | None:
        for link_name, marker in markers.items():
            for pid, command_line in self._command_lines.items():
                if marker in command_line and has_socket(pid, inode):
                    return link_name
        return None
