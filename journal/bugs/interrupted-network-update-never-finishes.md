# An interrupted change of a large network's state never finished

**Found by** an independent tester (a model).

**Symptom.** A failover interrupted the enabling of a large network. It showed as up, with the status `BUILD`, and part of its ports stayed down.
Repeating the command did not help.

**Cause.** Only a repeated request ran the remaining steps. Clients send only the fields that differ from what they read, so they sent nothing.

**Fix.** The active controller looks for unfinished changes every 3 s, and finishes one that has not advanced. Its steps never begin a change, so they
undo no opposite request. The record of the change stays, so that the client's retry may still use its `If-Match`.

**Cost.** A range read every 3 s. The history shows the operator as the actor of the remaining steps.

**Test.** `LargeNetworkTest.TheControllerFinishesAnInterruptedUpdate`.
