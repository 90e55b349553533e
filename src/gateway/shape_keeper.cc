#include "gateway/shape_keeper.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/work.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

// A crash loses this much of the log. A stop loses none.
constexpr std::chrono::minutes kBetweenSaves{1};
// The last byte is the format's version.
constexpr std::string_view kMagic = "SCSHAPE1";

}  // namespace

ShapeKeeper::ShapeKeeper(net::Network& network, const ViewKeeper& views, std::filesystem::path file)
    : views_(views), file_(std::move(file)) {
  const std::string bytes = ReadFile(file_).value_or("");
  if (pb::StoredShapes stored;
      bytes.starts_with(kMagic) && stored.ParseFromString(bytes.substr(kMagic.size()))) {
    for (const pb::Shapes& shapes : stored.tables()) logs_[shapes.table()].Add(shapes);
  }
  network.Handle<pb::ShapesRequest>(
      {net::Role::kAdmin, net::Role::kController},
      [this](const pb::ShapesRequest& request, std::shared_ptr<net::Call> call) {
        const std::scoped_lock lock(mutex_);
        calls_.emplace_back(request.table(), std::move(call));
        asked_.notify_one();
      });
  network.Handle<pb::RestoreShapesRequest>(
      {net::Role::kAdmin},
      [this](const pb::RestoreShapesRequest& request, const std::shared_ptr<net::Call>& call) {
        for (const pb::Shapes& shapes : request.tables()) {
          With(shapes.table(), [&](cube::ShapeLog& log) {
            if (!log.has_forms()) log.Add(shapes);
          });
        }
        call->Respond(pb::Done());
      });
  thread_ = std::jthread([this](const std::stop_token& stop) { Keep(stop); });
}

void ShapeKeeper::With(std::uint32_t table, const std::function<void(cube::ShapeLog&)>& use) {
  const Work::Outside outside;
  const std::scoped_lock lock(mutex_);
  use(logs_[table]);
  is_saved_ = false;
}

void ShapeKeeper::Keep(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto next_save = std::chrono::steady_clock::now() + kBetweenSaves;
    std::unique_lock lock(mutex_);
    while (asked_.wait_until(lock, stop, next_save, [this] { return !calls_.empty(); })) {
      const auto calls = std::exchange(calls_, {});
      lock.unlock();
      for (const auto& [table, call] : calls) call->Respond(Copy(table));
      lock.lock();
    }
    const bool is_saved = std::exchange(is_saved_, true);
    lock.unlock();
    if (!is_saved) Save();
  }
}

// Copying a log takes a tenth of the time that encoding it does, and queries wait meanwhile.
pb::Shapes ShapeKeeper::Copy(std::uint32_t table) {
  std::unique_lock lock(mutex_);
  const cube::ShapeLog log = logs_[table];
  lock.unlock();
  pb::Shapes shapes = log.ToMessage();
  shapes.set_table(table);
  return shapes;
}

void ShapeKeeper::Save() {
  const ViewPtr view = views_.Current();
  if (!view) return;
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  {
    const std::scoped_lock lock(mutex_);
    absl::erase_if(logs_, [&](const auto& log) {
      return log.first <= view->state().last_table_id() && view->FindTable(log.first) == nullptr;
    });
    for (const pb::Table& table : view->state().tables())
      logs_[table.id()].Age(now, table.layout());
  }
  pb::StoredShapes stored;
  for (const pb::Table& table : view->state().tables()) *stored.add_tables() = Copy(table.id());
  if (const Status saved = ReplaceFile(file_, std::string(kMagic) + stored.SerializeAsString());
      !saved) {
    spdlog::warn("the log of query shapes was not saved: {}", saved.error().cause);
  }
}

}  // namespace shellcube::gateway
