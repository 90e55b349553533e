#include "simulate/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/commit/records.h"
#include "simulate/machine/moments.h"

namespace shellcube::simulate {

using cluster::Entry;
using cluster::LeaseId;
using cluster::Outcome;
using cluster::Transaction;

class CatalogServer::Client final : public cluster::Catalog {
 public:
  explicit Client(CatalogServer& server) : server_(server) {}

  Result<Outcome> Apply(const Transaction& transaction) override {
    if (!transaction.puts.empty()) {
      const bool is_commit = transaction.puts.front().key == cluster::kRootKey;
      if (is_commit) server_.on_root(transaction.puts.front().value);
      Reach(is_commit ? Moment::kCommit : Moment::kCatalogWrite);
    }
    if (std::ranges::contains(transaction.read_prefixes, cluster::kPinsPrefix))
      Reach(Moment::kPinsRead);
    Result<Outcome> outcome =
        Call<Outcome>([transaction](CatalogServer& server) { return server.Apply(transaction); });
    if (outcome && outcome->applied && std::ranges::any_of(transaction.puts, AsksForLock))
      server_.on_queued();
    if (server_.commit_silences > 0 && transaction.puts.size() == 2 &&
        transaction.puts.front().key == cluster::kRootKey) {
      server_.Revoke(transaction.puts.back().lease);
      return Unreachable();
    }
    return outcome;
  }

  Result<LeaseId> Grant(std::chrono::seconds lifetime) override {
    return Call<LeaseId>([lifetime](CatalogServer& server) {
      const LeaseId id{static_cast<std::int64_t>(Random() >> 1U)};
      server.data_.leases[id] = {lifetime, Now() + lifetime};
      return id;
    });
  }

  Result<bool> Renew(LeaseId id) override {
    return Call<bool>([id](CatalogServer& server) {
      const auto found = server.data_.leases.find(id);
      if (found == server.data_.leases.end()) return false;
      found->second.end = Now() + found->second.lifetime;
      return true;
    });
  }

  Status Revoke(LeaseId id) override {
    return Call<void>([id](CatalogServer& server) { return server.Revoke(id), Status(); });
  }

 private:
  template <class T, class Work>
  Result<T> Call(const Work& work) {
    const Time began = Now();
    for (int member = 0; member < 5 && Now() - began <= 6s; ++member) {
      Result<T> answer = Ask<T>(work, Now() + 1s + (Now() - began) / 2);
      if (answer || !answer.error().Is(code::kUnavailable)) return answer;
    }
    return Unreachable();
  }

  template <class T, class Work>
  Result<T> Ask(const Work& work, Time deadline) {
    struct Reply {
      Result<T> answer = Unreachable();
      Time arrival = kNever;
    };
    const auto reply = std::make_shared<Reply>();
    const auto serve = [&server = server_, &host = host_, work, reply] {
      if (server.outages_ > 0 && OneIn(2)) return;
      if (server.outages_ == 0) {
        server.Expire();
        reply->answer = work(server);
      }
      Links::All().Carry(server.host, host,
                         [reply](Time time) { WakeBy(reply.get(), reply->arrival = time); });
    };
    Links::All().Carry(host_, server_.host,
                       [&loop = server_.loop_, serve](Time time) { loop.Post(time, serve); });
    Wait(reply.get(), deadline);
    return reply->arrival <= Now() ? std::move(reply->answer) : Unreachable();
  }

  static bool AsksForLock(const Transaction::Put& put) {
    pb::StagingRecord record;
    return put.key.starts_with(cluster::kChangesPrefix) && record.ParseFromString(put.value) &&
           record.lock() != pb::TABLE_LOCK_NONE;
  }

  static std::unexpected<Error> Unreachable() { return Fail(code::kUnavailable, "no catalog"); }

  CatalogServer& server_;
  const Host& host_ = Process::Current().host();
};

std::shared_ptr<cluster::Catalog> CatalogServer::Connect() {
  return std::make_shared<Client>(*this);
}

void CatalogServer::Restart(Data data) {
  data_ = std::move(data);
  ++data_.term;
  for (auto& [id, lease] : data_.leases) lease.end = Now() + lease.lifetime + 1s;
}

void CatalogServer::BeginOutage() {
  if (outages_++ == 0) Expire();
}

void CatalogServer::EndOutage() {
  if (--outages_ == 0) Restart(data_);
}

void CatalogServer::RevokeAll() {
  while (!data_.leases.empty()) Revoke(data_.leases.begin()->first);
}

Result<Outcome> CatalogServer::Apply(const Transaction& transaction) {
  auto& entries = data_.entries;
  const auto holds = [&](const Transaction::Guard& guard) {
    const auto found = entries.find(guard.key);
    if (found == entries.end()) return guard.revision == 0;
    const Entry& entry = found->second;
    return guard.revision == (guard.field == guard.kCreated ? entry.created : entry.modified);
  };
  if (!std::ranges::all_of(transaction.guards, holds)) {
    return Outcome{.revision = data_.revision, .term = data_.term};
  }
  for (const Transaction::Put& put : transaction.puts) {
    if (put.lease != LeaseId::kNone && !data_.leases.contains(put.lease)) {
      return Fail(code::kNotFound, "the catalog said: etcdserver: requested lease not found");
    }
  }

  const std::uint64_t next = data_.revision + 1;
  for (const Transaction::Put& put : transaction.puts) {
    spdlog::debug("the catalog puts {} at revision {} of term {}", put.key, next, data_.term);
    Entry& entry = entries[put.key];
    entry = {put.key, put.value, entry.created == 0 ? next : entry.created, next, put.lease};
  }
  std::size_t changes = transaction.puts.size();
  for (const std::string& key : transaction.deleted_keys) changes += entries.erase(key);
  for (const std::string& prefix : transaction.deleted_prefixes) {
    changes +=
        std::erase_if(entries, [&](const auto& one) { return one.first.starts_with(prefix); });
  }
  if (changes > 0) data_.revision = next;

  Outcome outcome{.applied = true, .revision = data_.revision, .term = data_.term};
  for (const std::string& prefix : transaction.read_prefixes) {
    std::vector<Entry>& read = outcome.reads.emplace_back();
    for (const auto& [key, entry] : entries) {
      if (key.starts_with(prefix) && key > transaction.read_after) read.push_back(entry);
      if (!read.empty() && read.size() == transaction.read_limit) break;
    }
  }
  return outcome;
}

void CatalogServer::Revoke(LeaseId lease) {
  data_.leases.erase(lease);
  const auto is_on_it = [&](const auto& one) { return one.second.lease == lease; };
  if (std::erase_if(data_.entries, is_on_it) > 0) ++data_.revision;
}

void CatalogServer::Expire() {
  for (auto next = data_.leases.begin(); next != data_.leases.end();) {
    if (const auto [id, lease] = *next++; lease.end <= Now()) Revoke(id);
  }
}

}  // namespace shellcube::simulate
