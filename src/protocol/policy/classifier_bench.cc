// A verdict at the default quotas, in every RuleShape.
#include <benchmark/benchmark.h>

#include "tests/fixtures/policy/rule_shapes.h"

namespace epochwall::policy {
namespace {

void ComputeVerdictAtQuota(benchmark::State& state) {
  const testing::RuleShape shape(static_cast<int>(state.range(0)));
  Store store;
  store.Apply(1, shape.MakeTenant(199'800, 5'000, 200));
  std::mt19937 random(2);
  for (auto iteration : state) {
    benchmark::DoNotOptimize(
        ComputeVerdict(store.FindPort(PortId{1}), store.FindPort(PortId{2}), shape.DrawFlow(random)));
  }
  state.SetLabel(shape.GetName());
}
BENCHMARK(ComputeVerdictAtQuota)
    ->DenseRange(0, testing::RuleShape::kCount - 1)
    ->Iterations(300)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace epochwall::policy
