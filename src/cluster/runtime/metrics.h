// This process's Prometheus metrics. Each lives until the process ends, so look one up once and
// keep the reference. Names get the prefix "shellcube_". Thread-safety: all, from any thread.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <functional>
#include <string>

namespace shellcube::metrics {

prometheus::Counter& Counter(const std::string& name, const std::string& help,
                             const prometheus::Labels& labels = {});
prometheus::Gauge& Gauge(const std::string& name, const std::string& help,
                         const prometheus::Labels& labels = {});

// Durations in seconds, with buckets from half a millisecond to a minute.
prometheus::Histogram& Latency(const std::string& name, const std::string& help,
                               const prometheus::Labels& labels = {});

// Drops a gauge with all its labels, which ends the references to it.
void ForgetGauge(const std::string& name);

// Runs `refresh` before every scrape, to set gauges from figures that are kept elsewhere. Scrapes
// end when Daemon::WaitForStop returns.
void BeforeScrape(std::function<void()> refresh);

// Every metric, in Prometheus's text format.
std::string Scrape();

}  // namespace shellcube::metrics
