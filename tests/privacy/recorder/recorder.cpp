// Linked with the product's own objects, this appends all that arrives from another center, after TLS, to the file
// named by TIELINE_RECORDING. The product needs no option that could be left on.

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <cstdlib>
#include <sstream>

#include "base/check.hpp"
#include "base/file.hpp"
#include "node/transport/transport.hpp"

namespace tieline::node {

std::unique_ptr<Transport> real_start(const NodeConfig& config, Metrics& metrics,
                                      Transport::Delivery delivery) asm("__real_" START);
// NOLINTNEXTLINE(misc-use-internal-linkage): the linker calls it.
std::unique_ptr<Transport> recording_start(const NodeConfig& config, Metrics& metrics,
                                           Transport::Delivery delivery) asm("__wrap_" START);

std::unique_ptr<Transport> recording_start(const NodeConfig& config, Metrics& metrics, Transport::Delivery delivery) {
  const char* path = std::getenv("TIELINE_RECORDING");
  check(path != nullptr, "TIELINE_RECORDING is set");
  // All replicas append to one file, so a request stands before its response.
  const auto file = std::make_shared<File>(path, O_WRONLY | O_CREAT | O_APPEND);
  const CenterId home = config.self.center;
  delivery.from_peer = [file, home, deliver = delivery.from_peer](ReplicaId from, wire::PeerEnvelope envelope) {
    if (from.center != home) {
      std::ostringstream record;
      google::protobuf::util::SerializeDelimitedToOstream(envelope, &record);
      check(file->write(record.view()), "the recording is written");
    }
    deliver(from, std::move(envelope));
  };
  delivery.from_sibling = [home, deliver = delivery.from_sibling](ReplicaId from, wire::CenterEnvelope envelope) {
    check(from.center == home, "a center's own traffic stays inside it");
    deliver(from, std::move(envelope));
  };
  return real_start(config, metrics, std::move(delivery));
}

}  // namespace tieline::node
