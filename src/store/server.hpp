#pragma once

#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/hosts.hpp"

namespace tieline::store {

/// Answers the requests of the center's replicas, this one included. Until it has caught up, it tells what it has
/// but takes part in no majority.
class Server {
 public:
  Server(const Context& context, Rows& rows, Shelf& shelf, Catalog& catalog, const Hosts& hosts)
      : context_(context), rows_(rows), shelf_(shelf), catalog_(catalog), hosts_(hosts) {}

  void serve(const Request& request, const std::vector<Blob>& blobs, const Respond& respond);

 private:
  void write(const Record& proposal, const std::vector<Blob>& blobs, const Respond& respond);
  void accept(const Record& proposal, const std::vector<Blob>& blobs, const Respond& respond);
  void raise_position(std::uint64_t known, const Respond& respond);
  void list_models(const Respond& respond) const;
  void pull(const Request::Pull& pull, const Respond& respond);
  void survey(const Request::Survey& survey, const Respond& respond) const;
  void get(const Digest& digest, const Respond& respond);

  const Context& context_;
  Rows& rows_;
  Shelf& shelf_;
  Catalog& catalog_;
  const Hosts& hosts_;
};

}  // namespace tieline::store
