# A slow relay's overload notice kept switches from leaving it

**Found by** an independent tester (a model), in [the fix for saturated relays](overloaded-relay-lags-every-switch.md). No release has it.

**Symptom.** A relay with late turns and its leaf were partitioned from the other relays. Their switches stayed fenced although they reached those. Two twins have the same cause:

- `relays-upgrade-old-leaf-stays-on-isolated-relay`: a leaf of 0.4.0 stayed with such a relay.
- `relays-overload-notice-holds-unheard-leaf`: a leaf that the relay did not hear left it after 3 s instead of 0.3.

**Cause.** The relay sent the notice for late turns alone, also without a lease. Leaves and switches take a notice as proof that the relay hears and serves them.

**Fix.** That part is undone: only a late queue of updates causes the notice. The experiment had shown no gain from it. Leaves again move between relays whose turns are long.

**Test.** `SwitchesLeaveALeafThatReachesOnlyASlowRelayWithoutALease`. `LeafLeavesASlowRelayThatDoesNotHearIt` also passed before, so only the tester's scripts showed the twins.
