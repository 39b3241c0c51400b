#include "switch/replica/replicated_port.h"

#include <gtest/gtest.h>

namespace epochwall::replica {
namespace {

// Whether a new table under the binding 5 reads a holder that was listed at epoch 6, after the switch's start.
bool ReadsLaterListing(Epoch applied_epoch) {
  constexpr HostNumber kHost{1};
  constexpr HostNumber kHolder{2};
  conntrack::MemoryStorage storage;
  conntrack::PageStore pages(storage, "cluster");
  pages.progress().start_epoch = 1;
  pages.progress().committed_epoch = applied_epoch;
  Table table(pages, /*seed=*/1);
  policy::Store store;
  store.Apply(applied_epoch, {});
  lease::LeaseSet leases;
  Context context({store, pages, table}, leases, /*seed=*/1, nullptr);
  context.host = kHost;
  context.now = Instant(1s);
  Scheduler scheduler;
  ReplicatedPort port(context, scheduler, *table.CreatePartition(PortId{10}, true));
  port.SetPlacement({.host = kHost, .binding = 5, .epoch = applied_epoch, .holders = {{kHolder, 6}}});
  return port.streams().at(kHolder).needs_read();
}

// The host of a prepared binding writes to the holders before its commit, and a restore from a backup may discard it.
TEST(ReplicatedPortTest, ReadsAListingOfItsOwnBindingOnlyInALaterGeneration) {
  EXPECT_FALSE(ReadsLaterListing(6));
  EXPECT_TRUE(ReadsLaterListing(Epoch{1} << kGenerationShift));
}

}  // namespace
}  // namespace epochwall::replica
