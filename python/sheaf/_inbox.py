"""Delivers finished lookups to the asyncio loop that awaits them."""

import asyncio
import itertools
import os
import weakref

from sheaf import _native


class Inbox:
    """One for each loop, shared by all clients. Only the loop's own thread uses it."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.mailbox = _native.Mailbox()
        self.new_ticket = itertools.count().__next__
        self._waiting: dict[int, asyncio.Future[_native.Reply]] = {}
        self._arrived: list[tuple[int, _native.Reply | Exception]] = []
        loop.add_reader(self.mailbox.fileno(), self._deliver)

    async def expect(self, ticket: int) -> _native.Reply:
        """Waits for the lookup just submitted with this ticket. If cancelled, its reply is dropped."""
        self._waiting[ticket] = asyncio.get_running_loop().create_future()
        try:
            return await self._waiting[ticket]
        finally:
            del self._waiting[ticket]

    def _deliver(self) -> None:
        try:
            self._wake_tasks()
        except BaseException:  # As at Ctrl-C. The loop may run again, and the mailbox signals only once.
            self._wake_tasks()
            raise

    def _wake_tasks(self) -> None:
        self.mailbox.drain(self._arrived)
        for ticket, outcome in self._arrived:
            future = self._waiting.get(ticket)
            if future is None or future.done():
                continue
            if isinstance(outcome, Exception):
                future.set_exception(outcome)
            else:
                future.set_result(outcome)
        self._arrived.clear()


_inboxes: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, Inbox] = weakref.WeakKeyDictionary()
# A child may go on with its parent's loop, but a mailbox's descriptor must be one process's alone.
os.register_at_fork(after_in_child=_inboxes.clear)


def current_inbox() -> Inbox:
    loop = asyncio.get_running_loop()
    return _inboxes.get(loop) or _inboxes.setdefault(loop, Inbox(loop))
