"""Delivers finished lookups to the asyncio loop that awaits them."""

import asyncio
import itertools
import weakref

from sheaf import _native


class Inbox:
    """One for each loop, shared by all clients. Only the loop's own thread uses it."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._mailbox = _native.Mailbox()
        self._tickets = itertools.count()
        self._waiting: dict[int, asyncio.Future[_native.Reply]] = {}
        loop.add_reader(self._mailbox.fileno(), self._deliver)

    async def submit(
        self, connection: _native.Connection, query: _native.Query, version: int | None
    ) -> _native.Reply:
        """Sends a lookup and waits for it. If cancelled, its reply is dropped."""
        ticket = next(self._tickets)
        connection.submit(query, version, self._mailbox, ticket)
        self._waiting[ticket] = asyncio.get_running_loop().create_future()
        try:
            return await self._waiting[ticket]
        finally:
            del self._waiting[ticket]

    def _deliver(self) -> None:
        for ticket, outcome in self._mailbox.drain():
            future = self._waiting.get(ticket)
            if future is None or future.done():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)


_inboxes: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, Inbox] = weakref.WeakKeyDictionary()


def current_inbox() -> Inbox:
    loop = asyncio.get_running_loop()
    return _inboxes.get(loop) or _inboxes.setdefault(loop, Inbox(loop))
