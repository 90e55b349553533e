#include "cluster/runtime/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <mutex>
#include <vector>

namespace shellcube::metrics {
namespace {

struct Metrics {
  prometheus::Registry registry;
  std::mutex mutex;
  std::vector<std::function<void()>> refreshers;
};

// Never destroyed, since threads may count while the process exits.
Metrics& All() {
  static auto* const all = new Metrics;
  return *all;
}

template <class Builder>
auto& Family(Builder builder, const std::string& name, const std::string& help) {
  return builder.Name("shellcube_" + name).Help(help).Register(All().registry);
}

}  // namespace

prometheus::Counter& Counter(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels) {
  return Family(prometheus::BuildCounter(), name, help).Add(labels);
}

prometheus::Gauge& Gauge(const std::string& name, const std::string& help,
                         const prometheus::Labels& labels) {
  return Family(prometheus::BuildGauge(), name, help).Add(labels);
}

prometheus::Histogram& Latency(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels) {
  return Family(prometheus::BuildHistogram(), name, help)
      .Add(labels, prometheus::Histogram::BucketBoundaries{0.0005, 0.001, 0.003, 0.01, 0.03, 0.1,
                                                           0.3, 1, 3, 10, 60});
}

void ForgetGauge(const std::string& name) {
  All().registry.Remove(Family(prometheus::BuildGauge(), name, {}));
}

void BeforeScrape(std::function<void()> refresh) {
  const std::scoped_lock lock(All().mutex);
  All().refreshers.push_back(std::move(refresh));
}

std::string Scrape() {
  const std::scoped_lock lock(All().mutex);
  for (const auto& refresh : All().refreshers) refresh();
  return prometheus::TextSerializer().Serialize(All().registry.Collect());
}

}  // namespace shellcube::metrics
