// One version of the cluster, with everything that its queries share worked out once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/gather/routes.h"
#include "cluster/snapshot.h"
#include "cube/assembly.h"
#include "gateway/dictionary_images.h"
#include "proto/gateway.pb.h"

namespace shellcube::gateway {

// Some shards of a table, and the ways to ask for all of them.
struct Source {
  std::vector<cluster::PlacedParcel> parcels;
  std::uint32_t shards = 0;
  std::shared_ptr<const cluster::Routes> flat;  // A part for each parcel.
  std::shared_ptr<const cluster::Routes> tree;  // Null while few nodes would be asked.
};

// The same shards, each of which may come from a different holder.
Source OneByOne(const pb::State& state, const Source& source);

// The parcels that have a slice of the sample, unless they are so many that a tree would pay.
std::optional<Source> FewOfSample(const pb::State& state, const Source& source,
                                  const pb::Sample& sample);

class View;

struct TableView {
  const pb::Table* table = nullptr;         // Its slices have their marks.
  std::unique_ptr<const pb::Table> marked;  // Owns that, unless it is the state's own.
  pb::Layout layout;  // For backends, which have no use for thousands of learned cuboids.
  DictionaryImagePtr dictionary;
  std::uint64_t rows_since = 0;  // As in pb::PinnedTable.
  Source slices;
  absl::flat_hash_map<std::uint32_t, Source> cubes;  // By fragment.
  std::unique_ptr<const cube::Router> router;
  std::unique_ptr<cube::Assembler> assembler;
  // Set in a release that has no cubes of its own, if it is that view's table up to `last_batch`.
  std::weak_ptr<const View> present;
  std::uint32_t last_batch = 0;
  // Unless empty, it has only `table`, `slices` and this: see View::Join.
  std::vector<std::uint32_t> joined;

  [[nodiscard]] std::vector<std::uint32_t> ids() const {
    return joined.empty() ? std::vector{table->id()} : joined;
  }
};

// It pins its version. Thread-safety: any thread.
class View : public std::enable_shared_from_this<View> {
 public:
  // Blocks while it fetches dictionaries. A table gets a merge tree once it is spread over
  // `tree_from_nodes`. The nodes are sent the parcels that they didn't have in `earlier`, if any.
  static Result<std::shared_ptr<const View>> Make(cluster::SnapshotPtr snapshot,
                                                  const View* earlier, net::Network& network,
                                                  DictionaryImages& images,
                                                  std::size_t tree_from_nodes);

  View(cluster::SnapshotPtr snapshot, net::Network& network, std::size_t tree_from_nodes)
      : snapshot_(std::move(snapshot)), network_(network), tree_from_nodes_(tree_from_nodes) {
    Route();
  }

  [[nodiscard]] const pb::State& state() const { return snapshot_->state; }
  // The version's own, even in the view of a release.
  [[nodiscard]] std::uint64_t present_epoch() const { return snapshot_->root.epoch(); }
  [[nodiscard]] const TableView* FindTable(std::uint32_t id) const;
  // The joint slices of those tables, as if they were the first one's. The nodes are sent them the
  // first time. It lives as long as the view. Requires: the view has the tables, and they differ.
  [[nodiscard]] const TableView& Join(const std::vector<std::uint32_t>& ids) const;
  // If it replaces a view of the same version, it always has the tables.
  [[nodiscard]] pb::PinReply Describe(bool with_tables) const;
  [[nodiscard]] const cluster::SnapshotPtr& snapshot() const { return snapshot_; }

  // Verifies some of each dictionary. If any is damaged, the version needs a new view.
  [[nodiscard]] bool AreDictionariesSound() const;
  // Of the dictionary at that path, if it has one.
  void NoteDamage(std::string_view path) const;
  // Call it after reading `table`, which is one of its own or a join of them.
  [[nodiscard]] Status VouchForDictionaries(const TableView& table) const;

  // The same version, with the further holders that its files have in `newer`. It pins nothing.
  [[nodiscard]] std::shared_ptr<const View> WithHoldersFrom(const View& newer) const;

  // The same version as one transaction sees it: see Drafts::Show. No answer of it may be kept.
  [[nodiscard]] Result<std::shared_ptr<const View>> WithDrafts(
      pb::State drafted, const std::map<std::uint32_t, std::uint64_t>& later_rows,
      const View* earlier, const DictionaryImages& images) const;
  // Null unless it has drafts.
  [[nodiscard]] const std::shared_ptr<const View>& drafted_on() const { return drafted_on_; }

  // Derived tables change within an epoch, and this changes with those among `ids`.
  [[nodiscard]] std::string StampsOf(std::span<const std::uint32_t> ids) const;

  // What this version has of a named release: see cluster::AsReleased. It pins nothing.
  [[nodiscard]] Result<std::shared_ptr<const View>> OfRelease(const std::string& name) const;

  // Sends all its parcels to a node that has forgotten some, unless that was just done.
  void Remind(NodeId node) const;

 private:
  using Parcels = std::vector<const cluster::PlacedParcel*>;

  using Holdings = absl::flat_hash_map<NodeId, Parcels>;

  static void AddHoldings(const Source& source, Holdings& held);
  void Route();
  void Announce(const View* earlier) const;
  void Prepare(NodeId node, const Parcels& parcels) const;

  const cluster::SnapshotPtr snapshot_;
  net::Network& network_;
  const std::size_t tree_from_nodes_;
  absl::flat_hash_map<std::uint32_t, TableView> tables_;
  Holdings held_;
  bool is_remade_ = false;
  std::shared_ptr<const View> drafted_on_;

  mutable std::mutex joining_;  // Taken before `mutex_`.
  mutable std::map<std::vector<std::uint32_t>, TableView> joins_;

  mutable std::mutex mutex_;
  mutable absl::flat_hash_map<NodeId, std::chrono::steady_clock::time_point> next_reminder_;
  mutable Holdings held_jointly_;

  mutable std::mutex relocating_;
  mutable std::uint64_t relocated_for_ = 0;  // The newer version.
  mutable std::shared_ptr<const View> relocated_;

  mutable std::mutex releasing_;
  mutable absl::flat_hash_map<std::string, std::shared_ptr<const View>> releases_;
};

using ViewPtr = std::shared_ptr<const View>;

}  // namespace shellcube::gateway
