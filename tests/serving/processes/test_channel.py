"""Requests between two processes of a node, here within one event loop."""

import asyncio
import inspect
import socket

from crossfeed.serving.processes.channel import Channel


def test_handler_of_a_request_that_is_canceled_before_it_starts_is_closed():
    """Otherwise Python logs "coroutine was never awaited" for each such request."""
    coroutines, started_messages = {}, []

    async def compute_reply(message):
        started_messages.append(message)
        return message

    def handle_message(message):
        coroutines[message] = compute_reply(message)
        return coroutines[message]

    async def send_requests():
        client, server = (Channel(connection, handle_message) for connection in socket.socketpair())
        client.request("canceled").cancel()
        await asyncio.sleep(0)  # Queues the cancellation, so that the server reads both frames together.
        tasks = [asyncio.create_task(channel.run()) for channel in (client, server)]
        assert await client.request("answered") == "answered"
        for task in tasks:
            task.cancel()

    asyncio.run(send_requests())
    assert started_messages == ["answered"]
    assert inspect.getcoroutinestate(coroutines["canceled"]) == inspect.CORO_CLOSED
