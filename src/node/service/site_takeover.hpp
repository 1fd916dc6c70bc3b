#pragma once

// A center's backup site takes over from the others. ledger/site_lease.hpp says how those are shut out.

#include <map>

#include "node/service/held_solutions.hpp"
#include "node/service/read_watermark.hpp"

namespace tieline::node {

class BackupSite {
 public:
  BackupSite(const ClientService::Context& context, const HeldSolutions& held, ReadWatermark& watermark)
      : context_(context), held_(held), watermark_(watermark) {}

  /// The standby of that replica says that it waits, and learns which places are vacant. Nothing is assessed.
  Answer<SiteTakeover> hear_standby(std::uint64_t replica);
  /// What a takeover would do now, or the record of one that is done. The answer has no losses only if this replica has
  /// shown that it holds everything. It is a refusal if that cannot be found out, at a replica of another site, and if
  /// too few standbys wait to make a majority.
  void assess(const Answered<SiteTakeover>& done);
  /// Proposes it, unless the center has a majority, or it would lose something and that is not accepted. The ledger
  /// takes it only if nothing has happened since the assessment, so the losses in the answer are all that there are.
  void take_over(bool accepts_loss, const Answered<SiteTakeover>& done);

 private:
  /// Without the losses.
  [[nodiscard]] Answer<SiteTakeover> places() const;
  [[nodiscard]] std::optional<Refusal> obstacle_to(const SiteTakeover& takeover) const;
  [[nodiscard]] std::vector<std::string> losses(const store::Lack& lack) const;
  [[nodiscard]] Answer<SiteTakeover> judge(const store::Lack& lack) const;
  [[nodiscard]] SiteTakeover as_recorded(SiteTakeover done) const;
  void propose(SiteTakeover takeover, const Answered<SiteTakeover>& done);

  const ClientService::Context& context_;
  const HeldSolutions& held_;
  ReadWatermark& watermark_;
  std::map<std::uint32_t, Instant> standbys_;  ///< When that of each replica last said that it waits.
};

}  // namespace tieline::node
