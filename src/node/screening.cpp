#include "node/screening.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/digest.hpp"
#include "base/malformed.hpp"
#include "store/record.hpp"

namespace tieline::node {
namespace {

class Screen {
 public:
  explicit Screen(const Membership& membership) : membership_(membership) {}

  [[nodiscard]] bool fits_members() const { return fits_members_; }

  // A chain of another length is no sign of another history. Decided entries are vouched for by their chain.
  void operator()(const peer::LedgerMessage& message) const {
    digest(message.chain());
    if (message.has_accept()) {
      record(message.accept().record());
    } else if (message.promised().has_accepted()) {
      record(message.promised().accepted().record());
    } else if (message.has_models()) {
      registrations(message.models());
    } else if (message.has_entries()) {
      digest(message.entries().last_chain());
    }
  }

  void operator()(const peer::RoundMessage& message) {
    if (message.has_announcement()) {
      announcement(message.announcement());
    } else if (message.has_to_gather()) {
      announcement(message.to_gather());
    } else if (message.has_announcements()) {
      require(message.announcements().centers_size() == message.announcements().each_size(),
              "an announcement is of a center");
      members(message.announcements().centers());
      std::ranges::for_each(message.announcements().each(), announcement);
    } else if (message.has_base()) {
      base(message.base());
    } else if (message.has_timeout_report()) {
      members(message.timeout_report().unannounced());
      members(message.timeout_report().unreachable());
      members(message.timeout_report().awaited());
    } else if (message.response().has_sealed()) {
      sealed(message.response().sealed());
    } else if (message.response().study().has_manifest()) {
      manifest(message.response().study().manifest());
    } else if (message.response().has_manifest()) {
      manifest(message.response().manifest().manifest());
    } else if (message.response().has_manifests()) {
      manifests(message.response().manifests());
    }
  }

  void operator()(const center::IntraCenterMessage& message) {
    if (message.has_common()) {
      (*this)(message.common());
    } else if (message.response().common().has_sealed()) {
      sealed(message.response().common().sealed());
    } else if (message.response().common().has_manifest()) {
      manifest(message.response().common().manifest().manifest());
    } else if (message.response().common().has_manifests()) {
      manifests(message.response().common().manifests());
    } else if (message.response().has_batch()) {
      manifest(message.response().batch());
    } else if (message.has_finished()) {
      manifest(message.finished().manifest());
    } else if (message.has_past_fast_path()) {
      manifest(message.past_fast_path().manifest());
    } else if (message.has_relayed()) {
      member(message.relayed().owner());
      manifest(message.relayed().manifest().manifest());
    }
  }

  void operator()(const center::StoreMessage& message) const {
    const center::StoreRequest& request = message.request();
    if (message.has_accepted()) {
      store_record(message.accepted());
      require(store::snapshot_of(message.accepted()).has_value(), "a submission is for a snapshot");
      digest(message.accepted().content().confirmed());
    } else if (request.has_write()) {
      store_record(request.write());
    } else if (request.has_get()) {
      digest(request.get());
    }
    for (const auto& want : request.survey().wants()) {
      digest(want.digest());
    }
    for (const auto& blob : request.blobs()) {
      require(Digest::of(blob.content()).bytes() == blob.digest(), "a blob has its digest");
    }
    std::ranges::for_each(message.reply().records(), store_record);
  }

 private:
  static void digest(const std::string& bytes) {
    require(Digest::from_bytes(bytes).has_value(), "a digest has 32 bytes");
  }

  static void announcement(const peer::Announcement& announced) {
    digest(announced.model());
    digest(announced.submission());
  }

  static void reason(peer::Reason reason) { require(peer::Reason_IsValid(reason), "a reason is a known one"); }

  static void digest_if_any(const std::string& bytes) {
    if (!bytes.empty()) {
      digest(bytes);
    }
  }

  static void store_record(const center::StoreRecord& record) {
    const std::string& name = record.name();
    if (store::is_note(record)) {
      require(!record.has_content() && !record.has_mark() && record.attempts().empty() && !record.decided() &&
                  record.named_seal().empty() && !record.lost() && record.lost_blobs().empty(),
              "a note has no votes and no blobs");
      return;
    }
    require(name.starts_with(store::snapshot_letter)
                ? name.size() == store::name_of(SnapshotId{}).size()
                : name.starts_with(store::model_letter) && name.size() == store::name_of(Digest()).size(),
            "a record is of a snapshot or a model");
    require(record.attempts().empty() || store::snapshot_of(record), "an attempt is at a snapshot");
    std::ranges::for_each(record.content().seen(), digest);
    digest_if_any(record.content().confirmed());
    digest_if_any(record.named_seal());
    std::ranges::for_each(record.lost_blobs(), digest);
    for (const center::StoredAttempt& attempt : record.attempts()) {
      digest(attempt.seal());
      std::ranges::for_each(attempt.kept(), digest);
      std::ranges::for_each(attempt.expiring(), digest);
    }
    require(center::StoreRecord::Expiry_IsValid(record.expired()), "an expiry is of a known kind");
  }

  void expect_of_members(bool holds) { fits_members_ = fits_members_ && holds; }

  void member(std::uint32_t center) { expect_of_members(membership_.find(CenterId{center}) != nullptr); }

  void members(const auto& centers) {
    std::ranges::for_each(centers, [this](std::uint32_t center) { member(center); });
  }

  static void registrations(const peer::Registrations& models) {
    require(!models.each().empty(), "a proposal fills a slot");
    for (const peer::ModelRegistered& registered : models.each()) {
      digest(registered.model());
    }
  }

  /// It may be of a charter that this replica has yet to learn.
  static void record(const peer::Record& record) {
    require(record.kind_case() != peer::Record::KIND_NOT_SET, "a record is of a known kind");
    if (record.has_model_registered()) {
      digest(record.model_registered().model());
    } else if (record.has_published()) {
      require(!record.published().areas().empty(), "a solution has an area");
      digest(record.published().pin());
      digest(record.published().assessment());
      for (const peer::SealedArea& area : record.published().areas()) {
        digest(area.model());
        digest(area.submission());
        digest(area.seal());
      }
    } else if (record.has_incomplete()) {
      reason(record.incomplete().reason());
    } else if (record.has_registrations()) {
      registrations(record.registrations());
    } else if (record.has_takeover()) {
      const peer::Takeover& takeover = record.takeover();
      require(!takeover.ousted().empty(), "a takeover ousts a replica");
      require(!takeover.has_taker() || std::ranges::count(takeover.ousted(), takeover.taker()) == 0,
              "a takeover spares its taker");
    } else if (record.has_refusals()) {
      require(!record.refusals().each().empty(), "a proposal fills a slot");
      for (const peer::Incomplete& refusal : record.refusals().each()) {
        reason(refusal.reason());
      }
    }
  }

  void base(const peer::Base& base) {
    digest(base.stamp().base());
    member(base.author());
    std::set<std::uint32_t> listed;
    for (const peer::Island& island : base.result().islands()) {
      reason(island.no_solution());
      require(std::isfinite(island.rotation_rad()), "an island's rotation is a number");
      std::ranges::transform(island.members(), std::inserter(listed, listed.end()), &peer::Island::Member::center);
    }
    members(listed);
    for (const auto& [center, delegate] : base.delegates()) {
      member(center);
      require(base.delegates().contains(delegate), "a delegate is in a region");
    }
    for (const Center& center : membership_.centers) {
      expect_of_members(base.leads().contains(raw(center.id)) && listed.contains(raw(center.id)));
    }
  }

  void manifest(const peer::Manifest& manifest) {
    for (const peer::OutageResult& outage : manifest.outages()) {
      reason(outage.no_solution());
      require(peer::OutageResult::Unstudied_IsValid(outage.unstudied()), "an outage is unstudied for a known reason");
      require(outage.no_solution() != peer::REASON_NONE ||
                  std::isfinite(outage.max_tie_mismatch_pu() + outage.rotation_rad()),
              "a solved outage's mismatch and rotation are numbers");
      require(!std::isnan(outage.margin() + outage.last_share()), "an outage's margin is a number");
      require(!outage.has_settled(), "a manifest lists a settled state by itself");
    }
    for (const peer::UsedAnswer& used : manifest.used()) {
      member(used.center());
      require(std::ranges::all_of(used.outages(), [&](auto position) { return position < manifest.outages_size(); }),
              "an answer is used for outages of its manifest");
    }
  }

  void manifests(const peer::NamedManifests& all) {
    for (const peer::NamedManifest& named : all.each()) {
      manifest(named.manifest());
    }
  }

  void sealed(const peer::Sealed& sealed) {
    digest(sealed.seal());
    digest(sealed.assessment());
    expect_of_members(sealed.manifests_size() == std::ssize(membership_.centers));
  }

  const Membership& membership_;
  bool fits_members_ = true;
};

}  // namespace

bool screen(const wire::PeerEnvelope& envelope, const Membership& membership) {
  Screen screen(membership);
  envelope.has_ledger() ? screen(envelope.ledger()) : screen(envelope.round());
  return screen.fits_members();
}

bool screen(const wire::CenterEnvelope& envelope, const Membership& membership) {
  Screen screen(membership);
  envelope.has_store() ? screen(envelope.store()) : screen(envelope.intra_center());
  return screen.fits_members();
}

}  // namespace tieline::node
