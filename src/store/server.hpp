#pragma once

#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/hosts.hpp"
#include "store/split_votes.hpp"
#include "store/vouching.hpp"

namespace tieline::store {

/// Answers the requests of the center's replicas, this one included. Until it has caught up, it tells what it has
/// but takes part in no majority.
class Server {
 public:
  Server(const Context& context, Rows& rows, BlobIndex& blob_index, Catalog& catalog, const Hosts& hosts,
         SplitVotes& split_votes)
      : context_(context),
        rows_(rows),
        blob_index_(blob_index),
        catalog_(catalog),
        hosts_(hosts),
        split_votes_(split_votes) {}

  void serve(std::uint32_t from, const Request& request, const std::vector<Blob>& blobs, const Respond& respond);
  /// A write has not returned for so long that its writer has given up. Until it does, this replica is as if silent.
  [[nodiscard]] bool disk_hangs() const { return rows_.hangs() || blob_index_.hangs(); }

 private:
  void write(std::uint32_t from, const Record& proposal, const std::vector<Blob>& blobs, const Respond& respond);
  void accept(std::uint32_t from, const Record& proposal, const std::vector<Blob>& blobs, const Respond& respond);
  void raise_position(std::uint64_t known, const Respond& respond);
  void list_models(const std::string& askers_digest, const Respond& respond) const;
  void list_refusals(const Request::Names& asked, const Respond& respond) const;
  void pull(const Request::Pull& pull, const Respond& respond);
  void get(const Digest& digest, const Respond& respond);

  const Context& context_;
  Rows& rows_;
  BlobIndex& blob_index_;
  Catalog& catalog_;
  const Hosts& hosts_;
  SplitVotes& split_votes_;
  Vouching vouching_{context_, blob_index_, catalog_};
};

}  // namespace tieline::store
