# Leads about attaching VMs

An independent tester (a model) saw these once, or suspected them by reading. Each test below was also run with 0.2.0.

| Lead | Verdict | Test |
| --- | --- | --- |
| A `port attach` that timed out later replaces the port's working device | Real; fixed | `test_attachment_that_timed_out_has_no_effect` |
| A failed `port attach` leaves its device | Real; fixed | `test_failed_attachment_leaves_no_device` |
| A second holder reports the device's old overflows again | Not real: a holder starts from the current count. The test passes with 0.2.0. | `test_second_holder_reports_only_new_overflows` |
| A replaced holder misses its refusal and takes the port back | Real; fixed | `test_replaced_holder_with_unread_reports_does_not_take_the_port_back` |
| `node restart` hangs or loses a device while its holder is stopped | Not real: the successor gets the device from its predecessor. After a kill of the switch only the holder has it, so packets resume with the holder. Not run with 0.2.0. | `test_switch_restarts_while_a_holder_is_stopped` |

**The timeout.** The offer waited in the paused switch's socket. A switch now ignores an offer whose sender has gone, and replaces a device only after it has sent the acceptance.
The command shuts its socket down before its last read, so either it gets the acceptance or the switch's send fails.

**The leftover device.** It was made persistent before it was configured. That is now the last step, and a failure deletes a device that the command created.

**The missed refusal.** If a Unix socket is closed with unread messages, its peer gets `ECONNRESET` before the messages that were sent to it. The holder took that for a restart and offered
its device again. It now reads on, and [an older offer loses](bugs/guests-old-device-takes-port-back.md) anyway.
