#include "gateway/supplies.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <format>

#include "cluster/runtime/metrics.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

// An analyst's lunch. Reading 50 million rows again takes PostgreSQL several seconds.
constexpr auto kKeepUnused = 2h;
constexpr auto kSweepInterval = 1s;
// Each has a descriptor.
constexpr std::size_t kMostKept = 256;
// They pack about 20 million rows a second each, and PostgreSQL needs the other cores.
constexpr std::size_t kMostReaders = 4;
// Files that no statement holds may take as much disk as the gateway has memory, and their
// summaries this part of the memory itself.
constexpr std::uint64_t kSummaryWeight = 32;

std::string KeyOf(const View& view, const pb::SupplyRequest::Key& key) {
  if (key.text().empty() || !key.reads_facts()) return key.text();
  return std::format("{}/{}/{}", key.text(), view.state().epoch(), view.state().lineage());
}

}  // namespace

Supplies::Supplies(net::Network& network, const ViewKeeper& views, const Options& options)
    : network_(network),
      views_(views),
      options_(options),
      window_(network),
      readers_(std::make_unique<asio::thread_pool>(std::min(options.threads, kMostReaders))) {
  network.Handle<pb::FetchSuppliedRequest>(
      {net::Role::kNode}, [this](const auto& request, const auto& call) {
        asio::post(*readers_, [this, request, call] { Answer(request, *call); });
      });
  metrics::BeforeScrape([this] {
    const std::scoped_lock lock(mutex_);
    const auto is_kept = [](const auto& named) { return !named.second.expired(); };
    metrics::Gauge("supplies_kept", "Saved cohorts that are kept or in use")
        .Set(static_cast<double>(std::ranges::count_if(by_name_, is_kept)));
  });
  Sweep();
}

Supplies::~Supplies() = default;

Result<pb::SupplyReply> Supplies::Serve(const View& view, const pb::SupplyRequest& request,
                                        Claims& claims) {
  static auto& received =
      metrics::Counter("supplied_bytes_total", "Rows of saved cohorts that PostgreSQL has read");
  const auto is_over = [&](const auto& claim) {
    return !std::ranges::contains(request.live_claims(), claim.first);
  };
  absl::erase_if(claims.uploads, is_over);
  absl::erase_if(claims.held, is_over);
  if (request.has_find()) return Find(KeyOf(view, request.find()), claims.held[request.claim()]);
  auto upload = claims.uploads.find(request.claim());
  if (upload == claims.uploads.end()) {
    upload =
        claims.uploads.emplace(request.claim(), SC_TRY(SupplyFile::Create(options_.folder))).first;
  }
  pb::SupplyReply reply;
  if (request.has_chunk()) {
    received.Increment(static_cast<double>(request.chunk().size()));
    SC_TRY(upload->second.Add(request.chunk()));
    return reply;
  }
  reply.set_name(upload->second.Finish(request.finish()));
  FilePtr file = std::make_shared<SupplyFile>(std::move(claims.uploads.extract(upload).mapped()));
  const std::scoped_lock lock(mutex_);
  if (const FilePtr same = by_name_[reply.name()].lock()) file = same;
  by_name_[reply.name()] = claims.held[request.claim()] = file;
  if (const std::string key = KeyOf(view, request.finish().key()); !key.empty()) {
    by_key_[key] = {.name = reply.name(),
                    .summary = request.finish().summary(),
                    .file = file,
                    .version = view.state().version(),
                    .used = Clock::now()};
  }
  return reply;
}

pb::SupplyReply Supplies::Find(const std::string& key, FilePtr& held) {
  pb::SupplyReply reply;
  const std::scoped_lock lock(mutex_);
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return reply;
  Kept& kept = found->second;
  kept.used = Clock::now();
  held = kept.file;
  reply.set_name(kept.name);
  reply.set_summary(kept.summary);
  return reply;
}

void Supplies::Answer(const pb::FetchSuppliedRequest& request, net::Call& call) {
  if (call.cancelled()) return;
  std::unique_lock lock(mutex_);
  const auto named = by_name_.find(request.name());
  const FilePtr file = named != by_name_.end() ? named->second.lock() : nullptr;
  lock.unlock();
  if (!file || request.slice() == 0) {
    return call.Fail(Fail(code::kNotFound, "no statement is using those rows").error());
  }
  const Result<SupplyFile::Page> page = file->Read(SliceId{request.slice()}, request.cursor());
  if (!page) {
    // The next statement reads the rows from PostgreSQL again, into a file of its own.
    spdlog::warn("{}", page.error().Text());
    lock.lock();
    absl::erase_if(by_key_, [&](const auto& kept) { return kept.second.file == file; });
    absl::erase_if(by_name_, [&](const auto& other) { return other.second.lock() == file; });
    lock.unlock();
    return call.Fail(page.error());
  }
  Bytes packed = Bytes::Own(Pack(page->rows));
  window_.Admit(packed.view.size());
  call.Respond(page->reply, std::move(packed));
}

void Supplies::Sweep() {
  const ViewPtr view = views_.Current();
  const std::uint64_t erasure = view ? view->state().erasure_version() : 0;
  const std::scoped_lock lock(mutex_);
  std::vector<decltype(by_key_)::iterator> newest_first;
  for (auto kept = by_key_.begin(); kept != by_key_.end(); ++kept) newest_first.push_back(kept);
  std::ranges::sort(newest_first, std::greater(), [](auto kept) { return kept->second.used; });
  std::size_t count = 0;
  std::uint64_t weight = 0;
  for (const auto place : newest_first) {
    const Kept& kept = place->second;
    const std::uint64_t own = kept.file->bytes() + (kSummaryWeight * kept.summary.size());
    if (kept.version < erasure || kept.used + kKeepUnused < Clock::now() || count == kMostKept ||
        (count > 0 && weight + own > options_.memory_bytes)) {
      by_key_.erase(place);
    } else {
      ++count;
      weight += own;
    }
  }
  absl::erase_if(by_name_, [](const auto& named) { return named.second.expired(); });
  network_.After(kSweepInterval, [this] { Sweep(); });
}

}  // namespace shellcube::gateway
