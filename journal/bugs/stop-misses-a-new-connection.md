# Stopping a process's network could wait for ever

**Found by** a model running the unit tests on a crowded machine.

**How it showed.** `FilesTest.APlanListsAPausedNodeAsSlowWithoutWaitingForIt` hung in `Network::Stop`, and the stopped node still had one connection open.

**Cause.** `Stop` refuses further tasks, and posts one that closes every connection. It took that one for the last. But Asio keeps what a running handler posts in a
private queue until the handler returns. So a connection that was being accepted or dialled could be made after the closing, and then kept its thread alive.

The first guess was a timer that had been armed again.

**Fix.** The closing goes to the back of the queue once more, from the loop's own thread.

**Cost.** None.

**Test.** `RpcTest.AStopEndsARequestThatANetworkThreadHasJustMade`.
