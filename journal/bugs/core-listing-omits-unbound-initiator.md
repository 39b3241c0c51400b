# `connections` and dry runs omitted the connections of an unbound initiator

**Found by** an independent tester (a model).

**Symptom.** With the client's port unbound, 5 connections were listed and counted as 0, without a warning. All flowed after its next binding.

**Cause.** A responder stands for a connection only if the initiator's switch says that it lacks it, and an unbound port has no switch.

**Fix.** The responder lists it if the initiator is unbound. A connection with no bound end, between two unbound ports or with the outside, is only at
a holder, so the answer names one of those ports when the project can have such a connection.

**Cost.** A project with two unbound ports that were once bound, or with one and a public address, gets that warning even if they have no connection.

**Tests.** `test_scans_cover_a_connection_with_one_unbound_end_and_name_one_with_two`.
