# A switch lost its lease when its leaf paused just after its own link had been cut

**Found by** the simulator: `shared-groups` 48203190 on 0.4.0.

**Symptom.** Opens were refused for 0.2 s, although all three relays answered within milliseconds.

**Cause.** A cut of 1.5 s had delayed the renewals on every link. A switch moves to a link that has been slow only when its grants are ahead by its peak round trip and 0.4 s,
and renews such a link only every 0.8 s, so the peak stayed for seconds. That margin was longer than the lease.

**Fix.** If the link's last answer was quick, the margin is at most 0.6 s. Leaves use the same margin.

**Test.** `RelayThatFailsJustAfterADelayOfItsSwitchCausesNoLapse`.
