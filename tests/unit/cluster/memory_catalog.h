// A catalog in memory, whose leases run out only on request, and which can go back to an old copy.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/catalog/catalog.h"

namespace shellcube::cluster {

class MemoryCatalog final : public Catalog {
 public:
  struct Disk {
    std::map<std::string, Entry> entries;
    std::uint64_t revision = 1;
    std::uint64_t term = 1;
  };

  Disk Copy() {
    const std::scoped_lock lock(mutex_);
    return disk_;
  }

  void RestartFrom(Disk copy) {
    const std::scoped_lock lock(mutex_);
    disk_ = std::move(copy);
    ++disk_.term;
  }

  Result<Outcome> Apply(const Transaction& transaction) override {
    if (before_apply) before_apply(transaction);
    const std::scoped_lock lock(mutex_);
    const bool applies = std::ranges::all_of(transaction.guards, [&](const auto& guard) {
      const Entry entry = disk_.entries.contains(guard.key) ? disk_.entries[guard.key] : Entry();
      return guard.revision == (guard.field == guard.kCreated ? entry.created : entry.modified);
    });
    if (applies && !transaction.puts.empty()) ++disk_.revision;
    Outcome outcome{.applied = applies, .revision = disk_.revision, .term = disk_.term};
    if (!applies) return outcome;
    for (const Transaction::Put& put : transaction.puts) {
      Entry& entry = disk_.entries[put.key];
      entry = {put.key, put.value, entry.created == 0 ? disk_.revision : entry.created,
               disk_.revision, put.lease};
    }
    for (const std::string& prefix : transaction.deleted_prefixes) {
      std::erase_if(disk_.entries, [&](const auto& one) { return one.first.starts_with(prefix); });
    }
    for (const std::string& prefix : transaction.read_prefixes) {
      std::vector<Entry>& read = outcome.reads.emplace_back();
      for (const auto& [key, entry] : disk_.entries) {
        if (key.starts_with(prefix)) read.push_back(entry);
      }
    }
    return outcome;
  }

  Result<LeaseId> Grant(std::chrono::seconds lifetime) override {
    const std::scoped_lock lock(mutex_);
    lifetimes_[LeaseId{++leases_}] = lifetime;
    return LeaseId{leases_};
  }

  // As if that much time had passed without a renewal.
  void RunOut(std::chrono::seconds time) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(disk_.entries, [&](const auto& named) {
      const auto lifetime = lifetimes_.find(named.second.lease);
      return lifetime != lifetimes_.end() && lifetime->second <= time;
    });
  }

  Result<bool> Renew(LeaseId /*lease*/) override { return on_renew(); }

  Status Revoke(LeaseId lease) override {
    const std::scoped_lock lock(mutex_);
    std::erase_if(disk_.entries, [&](const auto& named) { return named.second.lease == lease; });
    return {};
  }

  // Set these before any other thread uses the catalog.
  std::function<Result<bool>()> on_renew = [] { return true; };
  std::function<void(const Transaction&)> before_apply;

 private:
  std::mutex mutex_;
  Disk disk_;
  std::int64_t leases_ = 0;
  std::map<LeaseId, std::chrono::seconds> lifetimes_;
};

}  // namespace shellcube::cluster
